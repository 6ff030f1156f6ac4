# `wrap` kept `location=` from functions that take it, so every chunk was computed as location 0.

The independent test of clients, run by a model, found results 19 to 49% off for a class with a `forward` method.

The signature was read from `forward` on any object. That is now done only for PyTorch modules. A signature with `**kwargs`, as of a decorator or `DataParallel`, says nothing either way. Always passing the keyword would break functions that worked, so it is passed, and withheld from then on if the call refuses it with a `TypeError` about keywords. A function that swallows `scale=` now counts it as an argument, and so misses when it changes. A function with three required parameters now gets the location as its second too.

Test: `test_a_function_gets_the_keywords_that_it_takes`.
