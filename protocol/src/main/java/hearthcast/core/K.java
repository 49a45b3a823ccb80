package hearthcast.core;

/** Settings under trial, from system properties. */
public final class K {
    private K() {}

    public static double d(String name, double otherwise) {
        String value = System.getProperty("k." + name);
        return value == null ? otherwise : Double.parseDouble(value);
    }

    public static boolean on(String name) {
        return d(name, 1) != 0;
    }
}
