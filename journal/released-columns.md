# Releasing a column

## The problem

A column's rule follows its values through every expression, another model's answer included. So a text that an internal model had redacted could still not go to a hosted one.
A tester (a model) stored the redacted text and reset its rule, and the rule came back at each `INSERT` and `REFRESH`.

## Finding a function's result

The binder replaces a call by its function's body, and the rule is checked on what is left.

| option | why not |
|---|---|
| A new kind of term around the body | Every pass over a bound query would have to see through it, and one that did not would change a plan or the keys of answers |
| Match the body's shape | A reader could write the same shape, and a look-alike function has it too |
| **Note the term's identity** | A copy loses the note, and then keeps the rule. That is the safe way to fail |

A body may be its argument, so the noted term is always a new object. Otherwise one call would free every other use of the column in its statement.
Grouping copies terms, and passes the note on. The generated test found a second such place: an argument that a body's subquery reads.

A model call that is itself the result is still judged by its arguments. So the function can ask only the models that the rule permits.

## What a release is tied to

- **It is a record of its own, which rules refer to.** A copy of the column inherits the reference. Ending a release deletes one record, so a load that commits meanwhile cannot leave a live one behind.
- **A column with values from several is released only if one function releases them all.** Values of a column without a release end it, until it is set again.
- **It must stand both in the snapshot and in the newest catalog.** The body comes from the snapshot, which may be older than the owner's word.
- **A change of owner deletes it.** Comparing owners at each use would revive it when a table is handed back.

## What it does not do

The function is trusted with any argument. A reader who hides a name from the redactor, as by reversing the text, gets it through. Like the rule itself, this guards against mistakes.
A catalog's table has no owner who could own the function, so it takes no `released_by`.
