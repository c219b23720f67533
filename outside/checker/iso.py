"""Reads the ISO 20022 messages of a record: the terms that were sent, and the status that came back."""

import re
from xml.etree.ElementTree import Element, fromstring

from ..network import TREES, decimal, units
from ..record import Call, Json

_NOISE = re.compile(r' xmlns="[^"]*"|<\?xml[^>]*>')


def documents(text: str) -> list[Element]:
    return [document[0] for document in fromstring(f"<all>{_NOISE.sub('', text)}</all>").iter("Document")]


def text(message: Element, path: str) -> str:
    return message.findtext(f".//{path}", "")


def has(message: Element, path: str) -> bool:
    return message.find(f".//{path}") is not None


def sent(call: Call) -> Element:
    """The recorder sends one message at a time."""
    return documents(call.body)[0]


def answer(call: Call) -> Element | None:
    return documents(call.reply)[0] if call.ok else None


def subject(message: Element) -> str:
    """The reference of the instruction that it opens, controls or asks about."""
    return text(message, "PoolId") or text(message, "TxId") or text(message, "AcctOwnrTxId")


def is_instruction(message: Element) -> bool:
    return message.tag == "SctiesSttlmTxInstr"


def terms(messages: list[Element], accounts: dict[str, str]) -> Json:
    """As JSON would have stated them. Several messages are one pool. `accounts` has each path by its alias."""
    first = messages[0]
    currency = next(first.iter("Amt")).attrib["Ccy"]
    request: Json = {"reference": subject(first), "isin": text(first, "ISIN"), "currency": currency}
    request["side"] = "deliver" if text(first, "SctiesMvmntTp") == "DELI" else "receive"
    legs = ("quantity", "SfkpgAcct/Id", "Unit", request["isin"]), ("amount", "CshAcct/Prtry", "Amt", currency)
    for tree, (total, account, amount, asset) in zip(TREES, legs):
        shares = [{"account": accounts[text(each, account)], "amount": text(each, amount)} for each in messages]
        request |= {f"{tree}_allocations": shares, total: decimal(asset, sum(units(s["amount"]) for s in shares))}
    for note in text(first, "SttlmInstrPrcgAddtlDtls").split():
        name, _, value = note.partition("/")
        request |= {"by_name": True, "counterparty": text(first, "Nm")} if name == "MATCH" else {name.lower(): value}
    return request | ({"hold": True} if text(first, "HldInd/Ind") == "true" else {})


def status(advice: Element) -> str | None:
    """That of a sese.024, with every open one as `pending`. A refusal has none."""
    if text(advice, "SttlmSts/Prtry/PrtrySts/Id") == "SETT":
        return "settled"
    if has(advice, "PrcgSts/Canc"):
        return "cancelled" if text(advice, "PrcgSts/Canc//Cd/Cd") == "CANI" else "expired"
    return None if has(advice, "PrcgSts/Rjctd") or has(advice, "PrcgSts/Prtry") else "pending"
