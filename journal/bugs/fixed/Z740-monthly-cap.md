# Z740. A spent monthly cap is taken for a rate limit
Status: fixed
Found by: a reviewer (a model), from the providers' documentation
Test: `RealRepliesTest.sortsErrorsWhereverTheyCome`

Anthropic answers 429 `rate_limit_error` until the next month, and names the cap only in `error.details.error_code`. A job would have waited as in an outage.

That field now counts like the error's code, and codes and messages that name a spending or usage limit mean spent credit. A cap in unknown words is still an outage, which quotes them.
