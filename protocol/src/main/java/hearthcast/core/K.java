package hearthcast.core;

/** Settings under trial, from system properties. */
public final class K {
    private K() {}

    public static double d(String name, double otherwise) {
        String value = System.getProperty("k." + name);
        return value == null ? otherwise : Double.parseDouble(value);
    }

    private static final java.util.Map<String, Integer> COUNTS = new java.util.TreeMap<>();
    public static final boolean WHY = d("why", 0) > 0;

    public static synchronized void printCounts() {
        if (WHY) {
            System.out.println("WHY " + COUNTS);
        }
    }

    public static synchronized void count(String what) {
        COUNTS.merge(what, 1, Integer::sum);
    }

    public static boolean on(String name) {
        return d(name, 1) != 0;
    }
}
