#!/usr/bin/env python3
"""How many more trades could settle if gridlock were resolved? See journal/gridlock.md.

    gain.py             a made-up market at several levels of liquidity
    gain.py DIR...      folders written by `./tidewater workload`

Every settler here takes no time and holds no locks, so each figure flatters its design.
"""
import csv
import heapq
import random
import sys
from collections import Counter, defaultdict, namedtuple
from pathlib import Path

LEAST_MILLIS_LEFT = 10_000
NETTING_PERIOD_MILLIS = 1_000
SLICES = 10
SEEDS = range(5)

# An account is (ledger, path), and a position is (account, asset).
Trade = namedtuple("Trade", "id at deadline seller buyer isin quantity currency amount")


def postings(trade):
    return (
        ((trade.seller, trade.isin), -trade.quantity),
        ((trade.buyer, trade.currency), -trade.amount),
        ((trade.buyer, trade.isin), trade.quantity),
        ((trade.seller, trade.currency), trade.amount),
    )


def debits(trade):
    # Pooling can put both parties on one account, and then nothing has to move.
    return postings(trade)[:2] if trade.seller != trade.buyer else ()


class Settler:
    """The ideal settler, which can also net the waiting trades that `may_net` picks."""

    def __init__(self, holdings, may_net=None):
        self.balances = Counter(holdings)
        self.may_net = may_net
        self.open = {}
        self.needs = defaultdict(list)
        self.credited = []
        self.settled = []
        self.now = 0

    def run(self, trades):
        next_netting = 0
        for number, trade in enumerate(sorted(trades, key=lambda trade: trade.at)):
            if trade.at >= next_netting:
                self.net()
                next_netting = trade.at + NETTING_PERIOD_MILLIS
            self.now = trade.at
            self.open[number] = trade
            self.attempt(number)
            self.retry()
        self.net()
        assert min(self.balances.values()) >= 0
        return self.settled

    def in_time(self, trade):
        return trade.deadline - self.now >= LEAST_MILLIS_LEFT

    def attempt(self, number):
        trade = self.open.get(number)
        if trade is None or not self.in_time(trade):
            return
        for position, change in debits(trade):
            if self.balances[position] < -change:
                heapq.heappush(self.needs[position], (-change, number))
                return
        self.book(number)

    def book(self, number):
        trade = self.open.pop(number)
        self.settled.append(trade)
        for position, change in postings(trade):
            self.balances[position] += change
            if change > 0:
                self.credited.append(position)

    def retry(self):
        while self.credited:
            position = self.credited.pop()
            needs = self.needs[position]
            while needs and needs[0][0] <= self.balances[position]:
                self.attempt(heapq.heappop(needs)[1])

    def net(self):
        """Takes every candidate, then drops an overdrawn position's largest debit until none is."""
        if not self.may_net:
            return
        chosen = {n for n, trade in self.open.items() if self.in_time(trade) and self.may_net(trade)}
        changes, payers = Counter(), defaultdict(list)
        for number in sorted(chosen):
            for position, change in postings(self.open[number]):
                changes[position] += change
                if change < 0:
                    heapq.heappush(payers[position], (change, number))
        suspects = list(payers)
        while suspects:
            position = suspects.pop()
            while self.balances[position] + changes[position] < 0:
                number = heapq.heappop(payers[position])[1]
                if number in chosen:
                    chosen.remove(number)
                    for touched, change in postings(self.open[number]):
                        changes[touched] -= change
                        suspects.append(touched)
        for number in sorted(chosen):
            self.book(number)
        self.retry()


def pooled(holdings, trades):
    """Each ledger lends freely among its own accounts."""
    pools = Counter()
    for ((ledger, _), asset), amount in holdings.items():
        pools[(ledger, ""), asset] += amount
    return pools, [t._replace(seller=(t.seller[0], ""), buyer=(t.buyer[0], "")) for t in trades]


def sliced(trades):
    def part(whole, index):
        return whole * (index + 1) // SLICES - whole * index // SLICES

    return [
        trade._replace(quantity=part(trade.quantity, index), amount=part(trade.amount, index))
        for trade in trades
        for index in range(SLICES)
    ]


def compare(holdings, trades):
    """Returns each design's count of whole trades and its value settled."""
    internal = lambda trade: trade.seller[0] == trade.buyer[0]
    pools, pooled_trades = pooled(holdings, trades)
    outcomes = {
        "ideal": Settler(holdings).run(trades),
        "net inside": Settler(holdings, internal).run(trades),
        "lend inside": Settler(pools).run(pooled_trades),
        "slices": Settler(holdings).run(sliced(trades)),
        "net centrally": Settler(holdings, lambda _: True).run(trades),
    }
    scores = {}
    for design, settled in outcomes.items():
        parts = Counter(trade.id for trade in settled)
        whole = SLICES if design == "slices" else 1
        scores[design] = (sum(n == whole for n in parts.values()), sum(t.amount for t in settled))
    return scores


def market(seed, liquidity):
    """One cut-off and uneven traffic among 100 institutions of five accounts, in 50 instruments.

    At liquidity 0 each position opens with its net need for the day, and at 1 with enough to
    settle every trade on arrival. Then 3% of the trades lose their buyer, as in a real day.
    """
    draw = random.Random(seed)
    accounts = [(ledger, account) for ledger in range(100) for account in range(5)]
    activity = [1 / (ledger + 1) for ledger, _ in accounts]
    popularity = [1 / (rank + 1) for rank in range(50)]
    trades = []
    while len(trades) < 20_000:
        seller, buyer = draw.choices(accounts, activity, k=2)
        isin = draw.choices(range(50), popularity)[0]
        quantity = SLICES * (1 + int(draw.lognormvariate(3, 1)))
        if seller != buyer:
            at = 3 * len(trades)
            trades.append(Trade(at, at, 90_000, seller, buyer, isin, quantity, "EUR", quantity * 25))
    running, peak = Counter(), Counter()
    for trade in trades:
        for position, change in postings(trade):
            running[position] -= change
            peak[position] = max(peak[position], running[position])
    holdings = {}
    for position, need in running.items():
        least = max(need, 0)
        holdings[position] = least + int(liquidity * (peak[position] - least))
    return holdings, [trade for trade in trades if draw.random() >= 0.03]


def workload(folder):
    def rows(name):
        with open(Path(folder, name), encoding="utf-8", newline="") as file:
            return list(csv.DictReader(file))

    holdings = Counter()
    for row in rows("holdings.csv"):
        holdings[(row["ledger"], row["account"]), row["asset"]] += int(row["amount"])
    trades = [
        Trade(
            row["id"], int(row["buyer_at_ms"]), int(row["deadline_ms"]),
            (row["seller_ledger"], row["seller_account"]), (row["buyer_ledger"], row["buyer_account"]),
            row["isin"], int(row["quantity"]), row["currency"], int(row["amount"]),
        )
        for row in rows("trades.csv")
        if row["buyer_at_ms"]
    ]
    return holdings, trades


def report(name, cases):
    """Prints the share of matched trades settled whole, and in brackets the share of their value."""
    scores = [compare(holdings, trades) for holdings, trades in cases]
    count = sum(len(trades) for _, trades in cases)
    value = sum(trade.amount for _, trades in cases for trade in trades)
    cells = (
        f"{design} {sum(s[design][0] for s in scores) / count:.1%}"
        f" ({sum(s[design][1] for s in scores) / value:.1%})"
        for design in scores[0]
    )
    print(f"{name:<16}", " | ".join(cells), flush=True)


if __name__ == "__main__":
    for folder in sys.argv[1:]:
        report(Path(folder).name, [workload(folder)])
    if not sys.argv[1:]:
        for level in (0, 0.1, 0.25, 0.5, 1):
            report(f"liquidity {level}", [market(seed, level) for seed in SEEDS])
