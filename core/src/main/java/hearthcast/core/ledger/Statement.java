package hearthcast.core.ledger;

/** All that one ledger group has on a home in one period. Only the home's own group has credit for it, but any may have seen it fetch. */
public record Statement(Earned credit, Conduct conduct, PayBounds bounds) {
    /** Credit that is not judged. */
    public Statement(Earned credit) {
        this(credit, Conduct.NONE, PayBounds.NONE);
    }

    public boolean isEmpty() {
        return credit.receipts() == 0 && conduct.equals(Conduct.NONE);
    }
}
