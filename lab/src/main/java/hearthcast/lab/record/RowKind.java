package hearthcast.lab.record;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The kinds of row in a record. Each goes into files named {@code KIND-*.csv}. */
public enum RowKind {
    CLOCKS("host,error_us"),
    BOXES("box,region,class"),
    /** Optional: every home's router, where there are any. */
    HOMES("home,nat,ipv6"),
    SLOTS("box,at_us,slots"),
    MANIFEST("title,segment,kbps,sha256"),
    FAULTS("event,node,from_us,until_us,effect"),
    ASKS("request,viewer,region,title,segment,kbps,at_us,deadline_us"),
    ENDS("request,at_us,outcome,kbps,sha256,reason"),
    LEASES("lease,box,holder,from_us,until_us"),
    SPENT("lease,at_us"),
    /** Optional: a drill's {@link LeaseBytes} counts. */
    CARRIED("lease,count,bytes,at_us"),
    RECEIPTS("lease,box,bytes,state,at_us"),
    /** Optional: each {@link ProofStep}. */
    PROOFS("lease,box,term,number,step,bytes,at_us"),

    LEDGER("box,receipts,bytes"),
    EGRESS("at_us,bytes"),
    /** Optional: a buffering writer says here that it opened, and later that it closed. */
    WRITERS("writer,state"),
    /** Optional: {@link Measure}s. Rows for the same second add up. */
    MEASURES("measure,region,second,amount"),
    /** Optional: {@link Timing}s. */
    TIMINGS("timing,at_us,duration_us"),
    /** Optional: events to mark on the plots, and what could not be applied. */
    NOTES("note,from_us,until_us,text");

    /** The folder, within a run's, that holds the record. */
    public static final String FOLDER = "record";

    private final String header;

    RowKind(String header) {
        this.header = header;
    }

    /** What its header begins with, also in a record from before {@code faults} gained its last column. */
    String opening() {
        return this == FAULTS ? header.substring(0, header.lastIndexOf(',')) : header;
    }

    /** Whether Hearthcast would have written this kind to a file of that name. */
    public boolean isIn(Path file) {
        String name = file.getFileName().toString();
        return name.startsWith(word(this) + "-") && name.endsWith(".csv");
    }

    public String header() {
        return header;
    }

    public List<String> columns() {
        return List.of(header.split(",", -1));
    }

    /** How the record spells a kind, measure, timing, state or reason. */
    public static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public static byte[][] words(Enum<?>[] constants) {
        return Arrays.stream(constants)
                .map(RowKind::word)
                .map(word -> word.getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new);
    }
}
