"""The manual's rules for which two requests by name match."""

from ..network import card, units
from ..record import Json

_TOLERANCE = 200
"""In cents, for amounts up to 100,000, as all here are."""
OPTIONAL = ("settlement_date", "trade_date", "common_id")
Family = tuple[str | None, ...]


def family(terms: Json) -> Family:
    """What must be equal in any case. A payment's amount is exact."""
    return terms.get("isin"), terms.get("currency"), terms.get("quantity", terms.get("amount"))


def agree(here: str, ours: Json, there: str, theirs: Json) -> bool:
    return (
        (ours.get("counterparty"), theirs.get("counterparty")) == (card(there), card(here))
        and ours["side"] != theirs["side"]
        and family(ours) == family(theirs)
        and abs(units(ours.get("amount", "0")) - units(theirs.get("amount", "0"))) <= _TOLERANCE
        and all(ours[term] == theirs[term] for term in OPTIONAL if term in ours and term in theirs)
    )
