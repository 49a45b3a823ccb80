package hearthcast.lab.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A small, sound record as another program would write it, with only the standard kinds. The cap is 8 Mbps. */
final class HandRecord {
    static final double CAP_MBPS = 8;

    private final Map<String, List<String>> lines = new LinkedHashMap<>();

    HandRecord() {
        add("clocks", "host,error_us", "a,0");
        add("boxes", "box,region,class", "one,east,cable", "two,east,fibre");
        add("slots", "box,at_us,slots", "one,0,1", "two,0,2");
        add("manifest", "title,segment,kbps,sha256", "film,0,4000,aa", "film,0,2000,bb", "film,1,4000,cc");
        add("faults", "event,node,from_us,until_us");
        add(
                "asks",
                "request,viewer,region,title,segment,kbps,at_us,deadline_us",
                "r1,ann,east,film,0,4000,1000000,5000000",
                "r2,bob,east,film,0,4000,2000000,6000000",
                "r3,ann,east,film,1,4000,5000000,9000000",
                "r4,bob,east,film,1,4000,6000000,10000000");
        add(
                "ends",
                "request,at_us,outcome,kbps,sha256,reason",
                "r1,3000000,played,4000,aa,",
                "r2,4000000,played,2000,bb,",
                "r3,7000000,played,4000,cc,",
                "r4,9000000,refused,,,no_capacity");
        add(
                "leases",
                "lease,box,from_us,until_us",
                "L1,one,1000000,3000000",
                "L2,two,2000000,4000000",
                "L3,one,5000000,7000000");
        add(
                "receipts",
                "lease,box,bytes,state,at_us",
                "L1,one,2000,sent,3000000",
                "L1,one,2000,acked,4000000",
                "L2,two,1000,sent,4000000",
                "L2,two,1000,acked,6000000",
                "L3,one,500,sent,7000000",
                "L3,one,500,acked,8000000");
        add("ledger", "box,receipts,bytes", "one,2,2500", "two,1,1000");
        add("egress", "at_us,bytes", "1500000,600000", "2500000,600000");
    }

    HandRecord add(String kind, String... rows) {
        lines.computeIfAbsent(kind, _ -> new ArrayList<>()).addAll(List.of(rows));
        return this;
    }

    /** Puts other rows, or none, in place of those that start so. */
    HandRecord replace(String kind, String start, String... rows) {
        if (!lines.get(kind).removeIf(line -> line.startsWith(start))) {
            throw new IllegalArgumentException("no row of " + kind + " starts with " + start);
        }
        return add(kind, rows);
    }

    HandRecord without(String kind) {
        lines.remove(kind);
        return this;
    }

    /** Deals the rows, last first, over these hosts' folders. */
    void writeTo(Path... dirs) {
        try {
            for (int host = 0; host < dirs.length; host++) {
                Path folder = Files.createDirectories(dirs[host].resolve("record"));
                for (Map.Entry<String, List<String>> kind : lines.entrySet()) {
                    List<String> share = new ArrayList<>(List.of(kind.getValue().getFirst()));
                    for (int row = kind.getValue().size() - 1 - host; row > 0; row -= dirs.length) {
                        share.add(kind.getValue().get(row));
                    }
                    Files.write(folder.resolve(kind.getKey() + "-" + host + ".csv"), share);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
