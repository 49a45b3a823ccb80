import com.android.tools.r8.BackportedMethodList;
import com.android.tools.r8.BackportedMethodListCommand;
import com.android.tools.r8.StringConsumer;
import java.lang.classfile.ClassFile;

/**
 * Prints the JDK's classes and members that an app for API 29 may use, for backport's android-29.txt.gz: those in R8's table of
 * API levels, and those that D8 supplies. Their parents are as in Android 10's class library. In the folder of android-runtime.sh:
 *
 * <p>java -cp r8-8.5.35.jar AndroidApi.java r8-8.5.35.jar core.jar | gzip -9n
 */
final int LEVEL = 29;

/** The table leaves out the members of these. */
final Set<String> UNLISTED = Set.of("java/lang/Object", "java/lang/AbstractStringBuilder");

final Map<String, Set<String>> members = new TreeMap<>();
final Map<String, List<String>> parents = new HashMap<>();

void main(String[] args) throws Exception {
    try (var r8 = new ZipFile(args[0])) {
        readTable(ByteBuffer.wrap(r8.getInputStream(r8.getEntry("resources/new_api_database.ser")).readAllBytes()));
    }
    BackportedMethodList.run(BackportedMethodListCommand.builder()
            .setMinApiLevel(LEVEL)
            .setConsumer((StringConsumer) (line, _) -> {
                String[] halves = line.strip().split("#");
                if (halves.length == 2 && members.containsKey(halves[0])) {
                    members.get(halves[0]).add(halves[1]);
                }
            })
            .build());
    try (var core = new ZipFile(args[1])) {
        for (var entry : core.stream().filter(file -> file.getName().endsWith(".class")).toList()) {
            var type = ClassFile.of().parse(core.getInputStream(entry).readAllBytes());
            String name = type.thisClass().asInternalName();
            parents.put(name, Stream.concat(type.superclass().stream(), type.interfaces().stream()).map(parent -> parent.asInternalName()).toList());
            if (UNLISTED.contains(name)) {
                type.methods().forEach(method -> add(name, "" + method.methodName() + method.methodType()));
            }
        }
    }
    members.forEach((name, its) -> {
        if (name.matches("(javax?|org/w3c|org/xml)/.*")) {
            IO.println(String.join(" ", name, String.join(" ", listedParents(name))).strip());
            its.forEach(member -> IO.println(" " + member));
        }
    });
}

Set<String> listedParents(String name) {
    Set<String> listed = new LinkedHashSet<>();
    for (String parent : parents.getOrDefault(name, List.of("java/lang/Object"))) {
        listed.addAll(members.containsKey(parent) ? Set.of(parent) : listedParents(parent));
    }
    return listed;
}

/** A pool of strings and two hash tables, whose entries of six bytes give a place in the payload and a length. */
void readTable(ByteBuffer table) {
    int apis = 4 + 6 * table.getInt(0) + 6 * (1 << 17);
    int payload = apis + 6 * (1 << 18);
    IntFunction<String> text = at -> {
        int entry = 4 + 6 * table.getChar(at);
        return new String(table.array(), payload + table.getInt(entry), table.getChar(entry + 4) - 1, StandardCharsets.UTF_8);
    };
    for (int entry = apis; entry < payload; entry += 6) {
        int at = payload + table.getInt(entry);
        for (int end = at + table.getChar(entry + 4); at < end; at += 3 + table.getChar(at)) {
            int level = at + 2 + table.getChar(at);
            List<String> words = IntStream.iterate(at + 3, word -> word < level, word -> word + 2).mapToObj(text).toList();
            if (table.get(level) <= LEVEL) {
                add(words.getFirst().replaceAll("^L|;$", ""), switch (table.get(at + 2)) {
                    case 0 -> null;
                    case 1 -> words.get(1) + ":" + words.get(2);
                    default -> words.get(1) + "(" + String.join("", words.subList(2, words.size() - 1)) + ")" + words.getLast();
                });
            }
        }
    }
}

void add(String type, String member) {
    members.computeIfAbsent(type, _ -> new TreeSet<>()).addAll(Stream.ofNullable(member).toList());
}
