# Z1370. A new table's name leads out of the warehouse
Status: fixed
Found by: the feature's author (a model), on a running cluster
Test: `OutsideWritesTest.aNewTablesNameCannotChooseItsFolder`

`CREATE TABLE lake.s."../../esc" AS ...` wrote its files two folders above the namespace, since the catalog makes a location from the name. No release had this.

**Fix.** A name that has a slash, or is only dots, is refused with 42939.
