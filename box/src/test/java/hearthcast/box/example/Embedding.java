package hearthcast.box.example;

import hearthcast.box.EmbeddedBox;
import hearthcast.box.Household;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Paths;

/** Starts and stops a box twice, as an app would. It prints each URL, and waits for a line. Arguments: JOIN DIR TITLE FILE */
public final class Embedding {
    private Embedding() {}

    public static void main(String[] args) throws Exception {
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        Household household = new Household(4, 2_500_000, 100_000_000);
        for (int start = 0; start < 2; start++) {
            try (EmbeddedBox box = EmbeddedBox.start(Paths.get(args[0]), Paths.get(args[1]), household, null, null)) {
                System.out.println(box.id() + " " + box.url(args[2], args[3]));
                in.readLine();
            }
        }
    }
}
