"""A refund is paid only if it fits its payment, and only the first; and the reason for rejecting one is true."""

from collections import defaultdict


def judge(history, verdicts):
    refunds = defaultdict(list)
    for transfer in history.transfers:
        if "refund_of" in transfer.terms and transfer.answers:
            refunds[transfer.payee, transfer.terms["refund_of"], transfer.payer].append(transfer)
    for (payer, key, payee), rivals in refunds.items():
        payment = next((t for t in history.keys.get((payer, key), ()) if t.commit and t.payee == payee), None)
        paid = [refund for refund in rivals if refund.commit]
        verdicts.expect("refunds", len(paid) <= 1, "a payment was refunded twice", *(refund.commit for refund in paid))
        for refund in rivals:
            line = refund.answers[0]
            may_exist = payment and payment.sent < line["end"]
            true = {
                None: may_exist and refund.amount <= payment.amount,
                "unknown_payment": not (payment and payment.commit["end"] < refund.sent),
                "refund_exceeds_payment": may_exist and refund.amount > payment.amount,
                "already_refunded": any(other.sent < line["end"] for other in paid),
            }.get(refund.code, True)
            verdicts.expect("refunds", true, "this outcome does not fit the payment", line, payment and payment.commit)
