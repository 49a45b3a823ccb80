package hearthcast.common.toml;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where the keys of a document are. */
final class KeyLines {
    private static final Pattern HEADER = Pattern.compile("\\s*\\[(\\[?)\\s*([\\w.-]+)\\s*].*");
    private static final Pattern ASSIGNMENT = Pattern.compile("\\s*[\"']?([\\w.-]+)[\"']?\\s*=.*");

    private final String source;
    private final Map<String, Integer> lines;

    KeyLines(String source, String text) {
        this.source = source;
        this.lines = locateKeys(text);
    }

    /** The file, and the line of the key or else of the nearest table around it. */
    String place(String key) {
        String path = key;
        while (!path.isEmpty() && !lines.containsKey(path)) {
            path = path.substring(0, Math.max(0, Math.max(path.lastIndexOf('.'), path.lastIndexOf('['))));
        }
        return path.isEmpty() ? source : source + " line " + lines.get(path);
    }

    /** The parser keeps no positions, so this finds the line of each header and key, by paths like a[1].b[0].c. */
    private static Map<String, Integer> locateKeys(String text) {
        Map<String, Integer> lines = new HashMap<>();
        Map<String, Integer> entries = new HashMap<>();
        String table = "";
        int number = 0;
        for (String line : text.lines().toList()) {
            number++;
            Matcher header = HEADER.matcher(line);
            Matcher assignment = ASSIGNMENT.matcher(line);
            if (header.matches()) {
                table = "";
                String[] parts = header.group(2).split("\\.", -1);
                for (int i = 0; i < parts.length; i++) {
                    table = join(table, parts[i]);
                    lines.putIfAbsent(table, number);
                    if (i == parts.length - 1 && !header.group(1).isEmpty()) {
                        entries.merge(table, 1, Integer::sum);
                    }
                    Integer count = entries.get(table);
                    table += count == null ? "" : "[" + (count - 1) + "]";
                }
                lines.putIfAbsent(table, number);
            } else if (assignment.matches()) {
                lines.putIfAbsent(join(table, assignment.group(1)), number);
            }
        }
        return lines;
    }

    private static String join(String path, String key) {
        return path.isEmpty() ? key : path + "." + key;
    }
}
