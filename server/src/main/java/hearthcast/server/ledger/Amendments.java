package hearthcast.server.ledger;

import hearthcast.core.ledger.Amendment;
import hearthcast.core.ledger.Amendment.Action;
import hearthcast.core.ledger.Amendment.Row;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.Wage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a period's {@link Amendment}s make of its wages. */
public final class Amendments {
    /** A wage after the entries, and what they add to its pay. That may leave less than nothing. */
    public record Amended(Wage wage, long adjustedBytes) {}

    private final Map<Long, Action> verdicts = new HashMap<>();
    private final Map<Long, Long> adjustments = new LinkedHashMap<>();

    /** The entries come oldest first. Of two with one name, the second is a repeat. */
    Amendments(List<Amendment> entries) {
        Set<String> names = new HashSet<>();
        for (Amendment entry : entries) {
            if (names.add(entry.name())) {
                entry.rows().forEach(row -> enter(entry.action(), row));
            }
        }
    }

    /** Call it once for each box. */
    public Amended apply(Wage wage) {
        Wage judged = switch (verdicts.get(wage.credit().box())) {
            case HOLD -> wage.with(Wage.Flag.HELD, 0);
            case RELEASE -> wage.with(Wage.Flag.RELEASED, Long.MAX_VALUE);
            case null, default -> wage;
        };
        Long bytes = adjustments.remove(wage.credit().box());
        return bytes == null
                ? new Amended(judged, 0)
                : new Amended(judged.with(Wage.Flag.ADJUSTED, judged.mostBytes()), bytes);
    }

    public Set<Long> adjustedBoxes() {
        return adjustments.keySet();
    }

    /** The adjustments of boxes that have had no wage. */
    public List<Amended> rest() {
        return List.copyOf(adjustments.keySet()).stream()
                .map(box -> apply(new Wage(new Earned(box, 0, 0, 0), 0, Set.of())))
                .toList();
    }

    private void enter(Action action, Row row) {
        if (action == Action.ADJUST) {
            adjustments.merge(row.box(), row.bytes(), Math::addExact);
        } else {
            verdicts.put(row.box(), action);
        }
    }
}
