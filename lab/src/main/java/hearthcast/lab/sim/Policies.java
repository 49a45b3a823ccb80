package hearthcast.lab.sim;

import hearthcast.BadInput;
import hearthcast.lab.baseline.Tactics;
import hearthcast.protocol.Tuning;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The policies by name. */
public final class Policies {
    public static final String NAMES = "hearthcast, no-prediction, no-hedging, fastest-first, tracker";

    private Policies() {}

    /** {@code overrides} replace fields of {@link Tuning}, or of a baseline's {@link Tactics}, by name. */
    public static Policy named(String name, Map<String, String> overrides) {
        return switch (name) {
            case "hearthcast" -> product(name, overrides, Map.of());
            case "no-prediction" -> product(name, overrides, Map.of("prediction", "false"));
            case "no-hedging" -> product(name, overrides, Map.of("hedging", "false"));
            case "fastest-first" -> new BaselinePolicy(name, tuned(Tactics.FASTEST_FIRST, Tactics.class, overrides));
            case "tracker" -> new BaselinePolicy(name, tuned(Tactics.TRACKER, Tactics.class, overrides));
            default -> throw new BadInput("unknown policy " + name + " (known: " + NAMES + ")");
        };
    }

    private static Policy product(String name, Map<String, String> overrides, Map<String, String> implied) {
        Map<String, String> changes = new LinkedHashMap<>(overrides);
        changes.putAll(implied);
        return new ProductPolicy(name, tuned(Tuning.DEFAULT, Tuning.class, changes));
    }

    private static <T> T tuned(T defaults, Class<T> type, Map<String, String> changes) {
        JsonMapper mapper = new JsonMapper();
        ObjectNode fields = mapper.valueToTree(defaults);
        T tuning = defaults;
        for (Map.Entry<String, String> change : changes.entrySet()) {
            if (!fields.has(change.getKey())) {
                throw new BadInput("--tune: unknown setting " + change.getKey() + " (known: "
                        + String.join(", ", fields.propertyNames()) + ")");
            }
            try {
                tuning = mapper.treeToValue(fields.put(change.getKey(), change.getValue()), type);
            } catch (JacksonException e) {
                throw new BadInput("--tune: " + change.getKey() + " cannot be " + change.getValue(), e);
            }
        }
        return tuning;
    }
}
