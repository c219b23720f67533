"""Stories of many sales at once: batches, and files that are tried, uploaded and uploaded again."""

import asyncio
import csv
import io

from ..record import Json
from .deal import Deal
from .market import Market

_COLUMNS = (
    "reference,side,isin,quantity,amount,currency,deadline,securities_account,cash_account,ticket,internal".split(",")
)


async def batch(market: Market) -> None:
    deals = _sales(market)
    sent = await deals[0].first.client.insist(
        "funded", "instructions/batch", {"items": [deal.first.request for deal in deals]}
    )
    if sent.ok:
        await _buy(deals, [result.get("ok", {}) for result in sent.reply["results"]])


async def upload(market: Market) -> None:
    deals = _sales(market)
    client, file = deals[0].first.client, _file(deals)
    sent = await client.insist("funded", "files", file, {"format": "json"})
    if sent.ok:
        await _buy(deals, sent.reply["rows"])
        await client.insist("again", "files", file, {"format": "json"})


async def dry_run(market: Market) -> None:
    """Every replica is asked, since each judges a dry run by itself."""
    deals, query = _sales(market), {"format": "json", "dry_run": "true"}
    client, file = deals[0].first.client, _file(deals)
    await asyncio.gather(*(client.once("dry-run", replica, "files", file, query) for replica in client.replicas))


async def malformed_file(market: Market) -> None:
    deals = _sales(market)
    deals[-1].first.request["quantity"] = "many"
    await deals[0].first.client.insist("malformed-file", "files", _file(deals), {"format": "json"})


def _sales(market: Market) -> list[Deal]:
    desk = market.any_desk()
    deals = [Deal(market, first=desk) for _ in range(market.random.randint(2, 12))]
    for deal in deals:
        deal.first.client = desk.client
    return deals


def _file(deals: list[Deal]) -> str:
    text = io.StringIO()
    rows = csv.DictWriter(text, _COLUMNS)
    rows.writeheader()
    rows.writerows(deal.first.request for deal in deals)
    return text.getvalue()


async def _buy(deals: list[Deal], receipts: list[Json]) -> None:
    await asyncio.gather(*(deal.answer("funded", r["ticket"]) for deal, r in zip(deals, receipts) if "ticket" in r))
