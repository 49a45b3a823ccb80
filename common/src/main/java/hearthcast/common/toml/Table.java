package hearthcast.common.toml;

import hearthcast.BadInput;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.dataformat.toml.TomlMapper;

/** One table of a TOML file. Every read checks its value, and every complaint names the line and the key. */
public final class Table {
    private static final double LONGEST_S = 1e9;
    private static final double FASTEST_MBPS = 1e9;
    private static final int MOST_FILE_BYTES = 4 << 20;
    private static final int MOST_SHOWN_CHARS = 60;
    private static final Pattern ODD = Pattern.compile("[`\\r\\p{Cf}\\p{Pi}\\p{Pf}\\p{Z}&&[^ ]]");

    private final JsonNode node;
    private final KeyLines source;
    private final String prefix;

    private Table(JsonNode node, KeyLines source, String prefix) {
        this.node = node;
        this.source = source;
        this.prefix = prefix;
    }

    /** A file's text, for {@link #parse}. */
    public static String load(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] bytes = in.readNBytes(MOST_FILE_BYTES + 1);
            if (bytes.length > MOST_FILE_BYTES) {
                throw new BadInput(file + ": the file may be at most " + (MOST_FILE_BYTES >> 20) + " MiB");
            }
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();

        } catch (NoSuchFileException e) {
            throw new BadInput(file + ": no such file", e);
        } catch (CharacterCodingException e) {
            throw new BadInput(file + ": not UTF-8 text; save it as UTF-8", e);
        } catch (IOException e) {
            throw new BadInput(file + ": cannot be read: " + e.getMessage(), e);
        }
    }

    /** The document's top table. The source names it in messages. */
    public static Table parse(String toml, String source) {
        String text = toml.startsWith("\uFEFF") ? toml.substring(1) : toml;
        try {
            return new Table(new TomlMapper().readTree(text), new KeyLines(source, text), "");
        } catch (JacksonException e) {
            TokenStreamLocation at = e.getLocation();
            String line = at == null || at.getLineNr() < 1 ? "" : " at line " + at.getLineNr();
            throw new BadInput(
                    source + ": not valid TOML" + line + ": " + e.getOriginalMessage()
                            + (at == null ? "" : oddityIn(text, at.getLineNr())),
                    e);
        }
    }

    /** Names what a line may have picked up unseen from a web page or an editor. */
    private static String oddityIn(String text, int line) {
        return Stream.of(text.split("\r?\n"))
                .skip(Math.max(0, line - 1))
                .limit(1)
                .flatMap(one -> ODD.matcher(one).results())
                .map(odd -> "; the line has a " + Character.getName(odd.group().codePointAt(0)))
                .findFirst()
                .orElse("");
    }

    /** Refuses any key but these, which are separated by spaces. Called first, so that a misspelling is named. */
    public Table allowing(String keys) {
        Set<String> known = Set.of(keys.split(" "));
        for (String key : node.propertyNames()) {
            if (!known.contains(key)) {
                throw new BadInput(source.place(prefix + key) + ": unknown key " + prefix + key.replaceAll("\\R", " ")
                        + " (known here: " + keys.replace(" ", ", ") + ")");
            }
        }
        return this;
    }

    public boolean has(String key) {
        return node.has(key);
    }

    public boolean holdsText(String key) {
        return required(key).isString();
    }

    /** An absent table reads as an empty one. */
    public Table table(String key) {
        JsonNode child = has(key) ? node.get(key) : JsonNodeFactory.instance.objectNode();
        if (!child.isObject()) {
            throw mustBe(key, "a table, written [" + key + "]");
        }
        return new Table(child, source, prefix + key + ".");
    }

    public List<Table> tables(String key) {
        List<Table> tables = new ArrayList<>();
        if (!has(key)) {
            return tables;
        }
        if (!node.get(key).isArray() || !node.get(key).valueStream().allMatch(JsonNode::isObject)) {
            throw problem(key, "must be a list of tables, each written [[" + key + "]]");
        }
        for (JsonNode child : node.get(key)) {
            tables.add(new Table(child, source, prefix + key + "[" + tables.size() + "]."));
        }
        return tables;
    }

    public String text(String key) {
        if (!holdsText(key) || required(key).asString().isBlank()) {
            throw mustBe(key, "text in quotes");
        }
        return required(key).asString();
    }

    /** False if it is left out. */
    public boolean flag(String key) {
        if (has(key) && !required(key).isBoolean()) {
            throw mustBe(key, "true or false");
        }
        return has(key) && required(key).asBoolean();
    }

    /** One text, or a list of at least one. */
    public List<String> texts(String key) {
        List<JsonNode> each = oneOrMore(key);
        if (!each.stream().allMatch(JsonNode::isString)) {
            throw mustBe(key, "text in quotes, or a list of such");
        }
        return each.stream().map(JsonNode::asString).toList();
    }

    /** The place of the key's text among the choices. */
    public int choice(String key, List<String> choices) {
        return place(key, required(key), choices);
    }

    public <E extends Enum<E>> E choice(String key, Class<E> type) {
        return type.getEnumConstants()[choice(key, names(type))];
    }

    /** One name, or a list of at least one. */
    public <E extends Enum<E>> List<E> choices(String key, Class<E> type) {
        return oneOrMore(key).stream()
                .map(item -> type.getEnumConstants()[place(key, item, names(type))])
                .toList();
    }

    public long whole(String key) {
        JsonNode value = required(key);
        if (!value.isIntegralNumber() || !value.canConvertToLong()) {
            throw mustBe(key, "a whole number");
        }
        return value.longValue();
    }

    public int whole(String key, int least, int most) {
        if (!isWhole(required(key), least, most)) {
            throw mustBe(key, "a whole number from " + least + " to " + most);
        }
        return required(key).intValue();
    }

    public List<Integer> wholes(String key, int least, int most) {
        JsonNode value = required(key);
        if (!value.isArray() || value.isEmpty() || !value.valueStream().allMatch(item -> isWhole(item, least, most))) {
            throw mustBe(key, "a list of whole numbers from " + least + " to " + most);
        }
        return value.valueStream().map(JsonNode::intValue).toList();
    }

    public double number(String key, double least, double most) {
        JsonNode value = required(key);
        double number = value.isNumber() ? value.numberValue().doubleValue() : Double.NaN;
        if (Double.isNaN(number) || number < least || number > most) {
            throw mustBe(key, "a number from " + plain(least) + " to " + plain(most));
        }
        return number;
    }

    public double number(String key, double least, double most, double fallback) {
        return has(key) ? number(key, least, most) : fallback;
    }

    public double share(String key) {
        return number(key, 0, 1);
    }

    public List<Double> shares(String key) {
        JsonNode value = required(key);
        if (!value.isArray()
                || value.isEmpty()
                || !value.valueStream()
                        .allMatch(item -> item.isNumber() && item.doubleValue() >= 0 && item.doubleValue() <= 1)) {
            throw mustBe(key, "a list of numbers from 0 to 1");
        }
        return value.valueStream().map(JsonNode::doubleValue).toList();
    }

    public double shareOrZero(String key) {
        return number(key, 0, 1, 0);
    }

    /** A number of seconds, as microseconds. */
    public long seconds(String key) {
        return seconds(key, 0, LONGEST_S);
    }

    public long seconds(String key, double least, double most) {
        return Math.round(number(key, least, most) * 1e6);
    }

    public long seconds(String key, long fallbackUs) {
        return has(key) ? seconds(key) : fallbackUs;
    }

    /** A number of megabits a second, as bytes a second. */
    public long mbps(String key, double least) {
        return Math.round(number(key, least, FASTEST_MBPS) * 125_000);
    }

    /** One number of megabits a second, or a list of at least one, as bytes a second. */
    public List<Long> mbpsList(String key, double least) {
        JsonNode value = required(key);
        if (!value.isArray()) {
            return List.of(mbps(key, least));
        }
        if (value.isEmpty()
                || !value.valueStream()
                        .allMatch(item ->
                                item.isNumber() && item.doubleValue() >= least && item.doubleValue() <= FASTEST_MBPS)) {
            throw mustBe(key, "a number or a list of numbers from " + plain(least) + " to " + plain(FASTEST_MBPS));
        }
        return value.valueStream()
                .map(item -> Math.round(item.doubleValue() * 125_000))
                .toList();
    }

    public BadInput mustBe(String key, String expected) {
        String shown = required(key).toString();
        return problem(
                key,
                "must be " + expected + ", not "
                        + (shown.length() > MOST_SHOWN_CHARS ? shown.substring(0, MOST_SHOWN_CHARS) + "..." : shown));
    }

    public BadInput problem(String key, String complaint) {
        return new BadInput(source.place(prefix + key) + ": " + prefix + key + " " + complaint);
    }

    private JsonNode required(String key) {
        if (!has(key)) {
            throw problem(key, "is missing");
        }
        return node.get(key);
    }

    private List<JsonNode> oneOrMore(String key) {
        JsonNode value = required(key);
        return value.isArray() && !value.isEmpty() ? value.valueStream().toList() : List.of(value);
    }

    private int place(String key, JsonNode value, List<String> choices) {
        int place = value.isString() ? choices.indexOf(value.asString()) : -1;
        if (place < 0) {
            throw mustBe(key, "one of " + String.join(", ", choices));
        }
        return place;
    }

    private static boolean isWhole(JsonNode value, int least, int most) {
        return value.isIntegralNumber()
                && value.canConvertToInt()
                && value.intValue() >= least
                && value.intValue() <= most;
    }

    private static List<String> names(Class<? extends Enum<?>> type) {
        return Arrays.stream(type.getEnumConstants())
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .toList();
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
