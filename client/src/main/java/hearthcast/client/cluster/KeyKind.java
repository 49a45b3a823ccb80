package hearthcast.client.cluster;

/** The keys whose public halves every home knows. */
public enum KeyKind {
    /** The public half is the authority's certificate; the secret is the servers' key and certificate. */
    CERTIFICATE("server", "pem"),
    DIRECTORY("directory", "key"),
    MANIFEST("manifest", "key");

    private final String stem;
    private final String extension;

    KeyKind(String stem, String extension) {
        this.stem = stem;
        this.extension = extension;
    }

    /** Where the secret is in {@code keys/}. Each has a name of its own, so copying one never replaces another. */
    public String fileName(int number) {
        return stem + (number == 0 ? "" : "." + number) + "." + extension;
    }
}
