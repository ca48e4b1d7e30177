"""The verdicts of a case that shows an open bug, for the coherence and the regression runner."""

import dataclasses
import re


@dataclasses.dataclass(frozen=True)
class ExpectedFailure:
    """`wrong_result` is a regular expression that must match the start of the case's violation.

    `is_intermittent` allows a run without a violation, for a bug that needs a race.
    """

    wrong_result: str
    is_intermittent: bool = False

    def get_verdict(self, violation):
        """Returns the verdict and its reason. `violation` is None if every expectation held."""
        if violation is None:
            if self.is_intermittent:
                return "NOREPRO", "the intermittent bug did not reproduce"
            return ("XPASS", f"expected the wrong result {self.wrong_result!r}; is the bug fixed?")
        if re.match(self.wrong_result, violation, re.DOTALL):
            return "XFAIL", violation
        return ("FAIL", f"{violation}; the open bug's wrong result is {self.wrong_result!r}")
