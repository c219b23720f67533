"""Stories of a back office that speaks only ISO 20022. Its counterparty sends JSON."""

import asyncio

from ..network import alias, decimal, units
from ..record import Call, Json, now, to_rfc3339
from .deal import Deal, Side
from .market import Market
from .naming import NamedDeal


def _document(kind: str, root: str, content: str) -> str:
    return f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.{kind}"><{root}>{content}</{root}></Document>'


def _nested(path: str, content: object) -> str:
    tags = path.split("/")
    return "".join(f"<{tag}>" for tag in tags) + str(content) + "".join(f"</{tag}>" for tag in reversed(tags))


def _instruction(terms: Json, pool: str = "") -> str:
    sells = terms["side"] == "deliver"
    note = f"TICKET/{terms['ticket']}" if "ticket" in terms else "MATCH/NAME"
    note += f" INTERNAL/{terms['internal']}" if "internal" in terms else ""
    movement = _nested("SctiesMvmntTp", "DELI" if sells else "RECE") + _nested("Pmt", "APMT")
    accounts = _nested("SfkpgAcct/Id", alias(terms["securities_account"]))
    accounts += _nested("CshAcct/Prtry", alias(terms["cash_account"]))
    details = _nested("SttlmDt/Dt/Dt", to_rfc3339(now())[:10]) + _nested("SttlmInstrPrcgAddtlDtls", note)
    hold = _nested("HldInd/Ind", "true") if terms.get("hold") else ""
    chain = "RcvgSttlmPties" if sells else "DlvrgSttlmPties"
    amount = f'<Amt Ccy="{terms["currency"]}">{terms["amount"]}</Amt>'
    elements = [
        _nested("TxId", terms["reference"]),
        _nested("SttlmTpAndAddtlParams", movement),
        pool,
        _nested("TradDtls", details),
        _nested("FinInstrmId/ISIN", terms["isin"]),
        _nested("QtyAndAcctDtls", _nested("SttlmQty/Qty/Unit", terms["quantity"]) + accounts),
        _nested("SttlmParams", hold + _nested("SctiesTxTp/Cd", "TRAD")),
        _nested(f"{chain}/Pty1/Id/NmAndAdr/Nm", terms["counterparty"]) if "counterparty" in terms else "",
        _nested("SttlmAmt", amount + _nested("CdtDbtInd", "CRDT" if sells else "DBIT")),
    ]
    return _document("023.001.11", "SctiesSttlmTxInstr", "".join(elements))


def _pool(deal: Deal, side: Side) -> list[str]:
    """One message for each of two to four accounts, in any order."""
    market, terms = deal.market, side.request
    accounts = market.random.sample(side.desk.rich, market.random.randint(2, 4))

    def split(total: str) -> list[int]:
        cuts = [0, *sorted(market.random.sample(range(1, units(total)), len(accounts) - 1)), units(total)]
        return [high - low for low, high in zip(cuts, cuts[1:])]

    messages = []
    for number, (account, shares, cents) in enumerate(zip(accounts, split(terms["quantity"]), split(terms["amount"]))):
        count = _nested("NbCounts/TtlNb", _nested("CurInstrNb", number + 1) + _nested("TtlOfLkdInstrs", len(accounts)))
        link = _nested("Lnkgs", _nested("PrcgPos/Cd", "WITH") + _nested("Ref/PoolId", terms["reference"]))
        own = {"reference": market.reference(side.client), "securities_account": account, "cash_account": account}
        own |= {"quantity": str(shares), "amount": decimal(terms["currency"], cents)}
        messages.append(_instruction(terms | own, count + link))
    return market.random.sample(messages, len(messages))


def _control(market: Market, side: Side, hold: bool) -> str:
    request = _nested("Ref/AcctOwnrTxId", side.request["reference"]) + _nested("HldInd/Ind", str(hold).lower())
    header = _nested("AppHdr/BizMsgIdr", market.reference(side.client))
    return header + _document("030.001.09", "SctiesSttlmCondsModReq", _nested("ReqDtls", request))


async def _send(side: Side, purpose: str, message: str) -> Call:
    return await side.client.insist(purpose, "messages", message, timeout=5)


async def _cancel(side: Side) -> None:
    named = _nested("AcctOwnrTxId/SctiesSttlmTxId/TxId", side.request["reference"])
    await _send(side, "cancel", _document("020.001.07", "SctiesTxCxlReq", named))


async def _ask(side: Side) -> None:
    named = _nested("StsAdvcReqd/Refs/AcctOwnrTxId", side.request["reference"])
    await _send(side, "query", _document("021.001.06", "SctiesTxStsQry", named))


async def _finish(side: Side, other: Side) -> None:
    """The query follows the counterparty's outcome at once, when it is most likely to be stale."""
    await asyncio.wait([other.outcome], timeout=45)
    await _ask(side)
    await _cancel(side)
    await side.ask_for_confirmation()


async def pool(market: Market) -> None:
    """Its messages go to different replicas, some together and some apart."""
    deal = market.random.choice([Deal, NamedDeal])(market)
    side, other = deal.shuffled() if isinstance(deal, NamedDeal) else (deal.second, deal.first)
    if not (first := await other.instruct("funded")).ok:
        return
    if "ticket" in first.reply:
        side.request["ticket"] = first.reply["ticket"]
    async with asyncio.TaskGroup() as sending:
        for message in _pool(deal, side):
            sending.create_task(_send(side, "funded", message))
            await asyncio.sleep(market.random.choice([0, 0, 0.3]))
    await _finish(side, other)


async def broken_pool(market: Market) -> None:
    """Its last message never comes."""
    deal = NamedDeal(market)
    side, other = deal.shuffled()
    await asyncio.gather(other.instruct("absent"), *(_send(side, "incomplete", m) for m in _pool(deal, side)[1:]))
    await asyncio.sleep(market.random.uniform(2, 5))
    await _cancel(side)


async def _held(market: Market) -> tuple[Side, Side]:
    side, other = NamedDeal(market, longer=10).shuffled()
    await _send(side, "held", _instruction(side.request | {"hold": True}))
    return side, other


async def released(market: Market) -> None:
    """It is released and held again before the other side comes, and a copy of that release comes late."""
    side, other = await _held(market)
    release = _control(market, side, hold=False)
    await _send(side, "early-release", release)
    await _send(side, "hold", _control(market, side, hold=True))
    await asyncio.gather(other.instruct("held"), _send(side, "late-release", release))
    await asyncio.sleep(market.random.uniform(1, 3))
    await _ask(side)
    await _send(side, "release", _control(market, side, hold=False))
    await _finish(side, other)


async def cancelled(market: Market) -> None:
    """Alone, or matched and with the other side's consent."""
    side, other = await _held(market)
    if market.random.random() < 0.3:
        await _cancel(side)
        return
    await other.instruct("held")
    await asyncio.sleep(market.random.uniform(0, 2))
    await _cancel(side)
    await other.control("cancel")
    await _finish(side, other)
