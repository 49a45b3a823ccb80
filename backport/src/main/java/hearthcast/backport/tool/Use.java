package hearthcast.backport.tool;

/** A reference to a method or a field, in a class file's terms. */
record Use(String owner, String name, String descriptor) {
    String member() {
        return descriptor.startsWith("(") ? name + descriptor : name + ":" + descriptor;
    }

    @Override
    public String toString() {
        return owner + "#" + member();
    }
}
