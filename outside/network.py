"""The shape of a network, and the marker that each ledger's private names carry."""

import csv
import hashlib
import re
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

Tree = Literal["securities", "cash"]
TREES: tuple[Tree, ...] = ("securities", "cash")
MARKER = re.compile(r"mk[0-9a-f]{10}")
PAYING_LEDGER = "keel-paying"
LEAVER, SUCCESSOR = "birch-asset", "cedar-pension"
"""Where an institution changes its parents, the ledger that it leaves and the one that it moves to."""


def keeper_of(ledger: str) -> str:
    return f"{ledger}-keeper"


def marker(ledger: str) -> str:
    """Text that is in each of this ledger's accounts, references and credentials, and nowhere else."""
    return "mk" + hashlib.sha256(ledger.encode()).hexdigest()[:10]


def card(ledger: str) -> str:
    """The name on its card, and in common ids. It is a marker too, which only its counterparties may also hold."""
    return marker(f"card of {ledger}")


def alias(account: str) -> str:
    """Its name in ISO 20022, which allows 35 characters."""
    return "alias-" + hashlib.sha256(account.encode()).hexdigest()[:28]


def tree_of(asset: str) -> Tree:
    return "cash" if len(asset) == 3 else "securities"


def units(decimal: str) -> int:
    """Shares or cents. The API always writes all of a currency's digits."""
    return int(decimal.replace(".", ""))


def decimal(asset: str, count: int) -> str:
    return f"{count // 100}.{count % 100:02d}" if tree_of(asset) == "cash" else str(count)


def within(account: str, group: str) -> bool:
    """Whether the account is the group or under it. The empty group is the whole ledger."""
    return not group or account == group or account.startswith(group + "/")


@dataclass(frozen=True)
class Network:
    kinds: dict[str, str]
    parents: dict[tuple[str, Tree], str]

    @staticmethod
    def read(path: Path) -> "Network":
        rows = list(csv.DictReader(path.read_text().splitlines()))
        parents = {(r["name"], t): r[f"{t}_parent"] for r in rows for t in TREES if r[f"{t}_parent"]}
        return Network({r["name"]: r["kind"] for r in rows}, parents)

    @property
    def ledgers(self) -> list[str]:
        return list(self.kinds)

    @property
    def institutions(self) -> list[str]:
        return [name for name, kind in self.kinds.items() if kind == "institution"]

    def root(self, tree: Tree) -> str:
        wanted = "central-bank" if tree == "cash" else "depository"
        return next(name for name, kind in self.kinds.items() if kind == wanted)

    def path(self, ledger: str, tree: Tree) -> list[str]:
        """The ledger and its ancestors, upwards."""
        parent = self.parents.get((ledger, tree))
        return [ledger, *self.path(parent, tree)] if parent else [ledger]

    def relied_on(self, ledger: str) -> set[str]:
        """The ledgers that must be up for this one to learn an outcome."""
        return {hop for tree in TREES for hop in [*self.path(ledger, tree), self.root(tree)]}

    def longest_descent(self) -> list[str]:
        """The ledgers that a decision passes, from the cash root to the deepest holder of securities."""
        return [self.root("cash"), *max((self.path(ledger, "securities") for ledger in self.ledgers), key=len)[::-1]]

    def neighbours(self, ledger: str) -> set[str]:
        links = [{child, parent} for (child, _), parent in self.parents.items()]
        links.append({self.root(tree) for tree in TREES})
        return {other for link in links if ledger in link for other in link} - {ledger}

    def funds(self, ledger: str) -> set[str]:
        return {child for (child, _), parent in self.parents.items() if parent == ledger}

    def counterparties(self, ledger: str) -> list[str]:
        """Those that it trades with by name. Parties under one institution use tickets."""
        others = self.institutions if ledger in self.institutions else []
        return [other for other in others if not self.internal_steps(ledger, other)]

    def cards_at(self, ledger: str) -> set[str]:
        return {card(name) for other in self.counterparties(ledger) for name in (ledger, other)}

    def internal_steps(self, one: str, other: str) -> tuple[int, int] | None:
        """How far each is below the lowest ledger of an institution that holds both, if there is one."""
        mine, theirs = self.path(one, "cash"), self.path(other, "cash")
        top = next(ledger for ledger in mine if ledger in theirs)
        return (mine.index(top), theirs.index(top)) if self.kinds[top] == "institution" else None
