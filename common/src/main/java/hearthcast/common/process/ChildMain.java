package hearthcast.common.process;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/** The entry point of a {@link Child}. The parent holds the other end of standard input, so its end means the parent's. */
public final class ChildMain {
    private static final int ORPHANED = 3;

    private ChildMain() {}

    /** Takes the name of a main class, then that class's arguments. */
    public static void main(String[] args) throws ReflectiveOperationException {
        Thread.ofPlatform().daemon().name("parent-watch").start(ChildMain::haltWithParent);
        Class.forName(args[0]).getMethod("main", String[].class).invoke(null, (Object)
                Arrays.copyOfRange(args, 1, args.length));
    }

    private static void haltWithParent() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            System.err.println("lost the pipe from the parent process: " + e.getMessage());
        }
        Runtime.getRuntime().halt(ORPHANED);
    }
}
