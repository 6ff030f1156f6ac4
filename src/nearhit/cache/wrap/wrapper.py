"""`Operator.wrap`: a gated lookup before a user's function, and a put after it."""

import functools
import time
from collections.abc import Callable
from typing import Any

import numpy as np

from nearhit.cache import values
from nearhit.cache.entering import entered, timed
from nearhit.cache.identity import OWN_NAMES, has_numpy_part, name_of
from nearhit.cache.operator_entries import is_past
from nearhit.cache.policy.declaration import Declaration
from nearhit.cache.solve.driver import Driver, Hit
from nearhit.cache.solve.inputs import RawInput
from nearhit.cache.solve.judge import Miss
from nearhit.cache.solve.locations import Location
from nearhit.cache.untraced import eagerly, is_traced
from nearhit.cache.wrap.calls import Arguments, Function

_FLOATS = tuple(map(np.dtype, "fdFD"))
_INCOMPARABLE = "calls with %s are not cached, since that is not plain data and may change unseen"


class Wrapper:
    """Wraps the functions of one operator."""

    def __init__(self, declared: Declaration, driver: Driver) -> None:
        self._declared, self._driver = declared, driver
        self._everywhere: Callable[..., Any] | None = None  # unless it differs by location

    def wrap(self, function: Callable[..., Any], copy: bool) -> Callable[..., Any]:
        described, admission = Function(function, self._declared.name), self._driver.admission
        alone, placed = described.takes_input_alone, described.takes_location_alone
        driver, admit, clock, plain = self._driver, admission.admit, time.perf_counter, np.ndarray

        @functools.wraps(function, updated=())
        def reusing(*args: Any, _timed: None = None, **kwargs: Any) -> Any:
            started = time.monotonic()
            if is_traced():
                return eagerly(reusing)(*args, **kwargs)
            started = entered(started)
            # Most calls give an array and a location alone. They run with cold processor caches,
            # where each function costs microseconds, so only a miss sorts their arguments.
            call, overwritten = None, []
            if (
                len(args) == 1
                and type(x := args[0]) is plain
                and x.dtype in _FLOATS
                and not x.dtype.metadata
                and len(kwargs) == ("location" in kwargs)
                and (alone or (placed and kwargs and not has_numpy_part(kwargs["location"])))
                and not values.torch_modes()
            ):
                location = kwargs.get("location")
                name = location if type(location) in OWN_NAMES else name_of(location)
                place = admit((name,), location is None)
                if place is None:
                    began = clock()
                    returned = [function(x) if alone else function(x, **kwargs)]
                    admission.bypassed_seconds += clock() - began
                    if type(returned[0]) is not plain or returned[0].dtype not in _FLOATS:
                        values.check_result(returned[0], described.result_label)
                    return values.private(returned)
                request, copying = RawInput([x], location), copy
            else:
                call = Arguments(described, args, kwargs.copy())
                place, request = admit(call.request.site, call.unplaced), call.request
                if call.incomparable:
                    driver.warn(_INCOMPARABLE, call.incomparable)
                copying = copy and call.out is None  # what goes on to `out` is not copied twice
            own = place and (place.function is function or self._is_own(function, place))
            own = own and not (call and call.stays_out)
            outcome = (
                driver.ask(started, place, request, copying, insist=True) if place and own else None
            )
            if not isinstance(outcome, Hit):
                return self._compute(call or Arguments(described, args, kwargs), outcome)
            if call:
                overwritten = call.endangered()
                result = call.deliver(outcome.stored, outcome.form)
            else:
                result = values.rebuilt(outcome.stored, outcome.form)
            driver.count(outcome)
            del call, request
            if is_past(outcome.due):
                return self._miss_late(
                    Arguments(described, args, kwargs), outcome, result, overwritten
                )
            return result

        del reusing.__wrapped__  # its signature is not the function's
        return timed(reusing)

    def _miss_late(
        self, call: Arguments, hit: Hit, result: Any, overwritten: list[tuple[Any, np.ndarray]]
    ) -> Any:
        """Compute after all. A call that has had a near hit in this iteration keeps that answer."""
        delivered = call.saved_outs() if hit.was_given else []
        for array, before in overwritten:
            values.fill(array, before)
        self._driver.withdraw(hit)
        computed = self._compute(call, None)
        for array, answer in delivered:
            values.fill(array, answer)
        return result if hit.was_given else computed

    def _compute(self, call: Arguments, miss: Miss | None) -> Any:
        began = time.perf_counter()
        returned = call.compute()
        seconds = time.perf_counter() - began
        if miss:
            self._tell(miss, call, returned[0], seconds)
        else:
            call.result(returned[0])  # refuses the same results as when the cache is in use
            self._driver.admission.bypassed_seconds += seconds
        return call.private(returned)

    def _tell(self, miss: Miss, call: Arguments, returned: Any, seconds: float) -> None:
        result = call.result(returned)
        if result is None or call.wrote_to_arguments(result[0], miss.x.has_changed):
            self._driver.warn("it has effects beyond its result, so it is not cached")
            result = None
        self._driver.tell(miss, result, seconds)

    def _is_own(self, function: Callable[..., Any], place: Location) -> bool:
        """Whether the entries at the call's location are those of its function."""
        if self._everywhere is None:
            self._everywhere = function
        if place.function is None:
            place.function = function if self._declared.per_location else self._everywhere
        if place.function == function:
            return True
        self._driver.warn("a second function is called under this name, and will never be cached")
        with self._driver.admission.lock:
            self._driver.admission.counts.bypassed += 1
        return False
