package hearthcast.core.ledger;

/**
 * What a period was closed with.
 *
 * @param ceilingBytes the most that it pays one box. The rest of the box's credit is held.
 * @param householdBytes the most that a household could have played in it
 */
public record PayBounds(long ceilingBytes, long householdBytes) {
    public static final PayBounds NONE = new PayBounds(Long.MAX_VALUE, Long.MAX_VALUE);
}
