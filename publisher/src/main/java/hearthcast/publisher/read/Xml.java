package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.client.index.Dom;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import javax.xml.transform.TransformerException;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;

/** The DOM as an MPD needs it. Prefixes are not resolved, since packagers forget to declare them and players do not mind. */
public final class Xml {
    private Xml() {}

    static Element parse(String path, byte[] bytes) {
        try {
            int start = 0;
            while (start < bytes.length && Character.isWhitespace(bytes[start])) {
                start++;
            }
            return Dom.parse(new ByteArrayInputStream(bytes, start, bytes.length - start));
        } catch (SAXParseException e) {
            throw PackageFiles.bad(path + " line " + e.getLineNumber(), "not well-formed XML: " + e.getMessage(), e);
        } catch (SAXException | IOException e) {
            throw new BadInput(path + " is not XML: " + e.getMessage(), e);
        }
    }

    public static String text(Element root) {
        try {
            return Dom.text(root);
        } catch (TransformerException e) {
            throw PackageFiles.bad("", "the MPD cannot be written out: " + e.getMessage(), e);
        }
    }

    static String name(Element element) {
        return Dom.name(element);
    }

    /** Those with one of these names, or all if none is given. */
    public static List<Element> children(Element parent, String... names) {
        return Dom.children(parent, names);
    }

    public static void remove(Element parent, String... names) {
        children(parent, names).forEach(parent::removeChild);
    }

    /** Appends a child in its parent's namespace. */
    public static Element add(Element parent, String name) {
        String prefix = parent.getTagName().substring(0, parent.getTagName().indexOf(':') + 1);
        return (Element) parent.appendChild(parent.getOwnerDocument().createElement(prefix + name));
    }

    /** The attribute of the first element that has it. */
    static @Nullable String attribute(List<Element> elements, String name) {
        return elements.stream()
                .filter(element -> element.hasAttribute(name))
                .map(element -> element.getAttribute(name).strip())
                .findFirst()
                .orElse(null);
    }

    /** The attribute of this name, with any prefix or none. */
    static @Nullable Node attributeNode(Element element, String name) {
        for (int i = 0; i < element.getAttributes().getLength(); i++) {
            Node attribute = element.getAttributes().item(i);
            String full = attribute.getNodeName();
            if (full.equals(name) || (full.endsWith(":" + name) && !full.startsWith("xmlns:"))) {
                return attribute;
            }
        }
        return null;
    }
}
