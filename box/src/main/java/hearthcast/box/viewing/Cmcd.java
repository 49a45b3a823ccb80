package hearthcast.box.viewing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a player says of itself in a request: Common Media Client Data (CTA-5004), of version 1 or 2. What makes no sense is left out. */
public final class Cmcd {
    public static final String PARAMETER = "CMCD";
    public static final List<String> HEADERS = List.of("CMCD-Object", "CMCD-Request", "CMCD-Session", "CMCD-Status");
    static final long UNKNOWN = -1;

    /** A key, and a string, a list or a bare value. A key alone is true. */
    private static final Pattern MEMBER =
            Pattern.compile("([\\w.-]++)(?:=(\"(?:[^\"\\\\]++|\\\\.)*+\"?|\\([^)]*+\\)?|[^,]*+))?[^,]*+");

    /** Version 2 has lists, as in {@code bl=(2100;v 1800;a)}. */
    private static final Pattern NUMBER = Pattern.compile("(?:^|[( ])(\\d{1,9})(?=$|[.;) ])");

    private final Map<String, String> values = new HashMap<>();

    /** Reads the decoded parameter, or the headers joined by commas. */
    public Cmcd(String text) {
        for (Matcher member = MEMBER.matcher(text); member.find(); ) {
            values.put(
                    member.group(1),
                    member.group(2) == null ? "?1" : member.group(2).strip());
        }
    }

    /** Empty if it gives none. */
    String session() {
        return values.getOrDefault("sid", "");
    }

    boolean isEmpty() {
        return values.isEmpty();
    }

    /** Whether its buffer has run dry since its previous request. */
    boolean wasStarved() {
        return "?1".equals(values.get("bs"));
    }

    boolean isStarting() {
        return "?1".equals(values.get("su"));
    }

    long bufferMs() {
        return number("bl");
    }

    long startDelayMs() {
        return number("msd");
    }

    long behindLiveMs() {
        return number("ltc");
    }

    /** Of a list, the least. */
    private long number(String key) {
        return NUMBER.matcher(values.getOrDefault(key, ""))
                .results()
                .mapToLong(one -> Long.parseLong(one.group(1)))
                .min()
                .orElse(UNKNOWN);
    }
}
