package coref.query.profile;

import coref.model.features.AttributeValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Groups the spellings of an entity's phone numbers. Each is compared with the fullest spelling of
 * a group, so that 496 0123 does not join 0113 496 0123 to 0114 496 0123.
 */
final class PhoneGroups {
  /** Bounds the comparisons for one number. */
  private static final int MAX_GROUPS_PER_ENDING = 16;

  private record Group(String form, AttributeValue fullest) {}

  private final Map<String, List<Group>> byEnding = new HashMap<>();

  /** A text that is equal for the numbers of one group. */
  String formOf(AttributeValue phone) {
    String form = phone.exactForm();
    List<Group> groups =
        byEnding.computeIfAbsent(String.join(" ", phone.lookupForms()), it -> new ArrayList<>());
    for (int i = 0; i < groups.size(); i++) {
      Group group = groups.get(i);
      if (phone.isSameAs(group.fullest)) {
        if (form.length() > group.fullest.exactForm().length()) {
          groups.set(i, new Group(group.form, phone));
        }
        return group.form;
      }
    }
    if (groups.size() < MAX_GROUPS_PER_ENDING) {
      groups.add(new Group(form, phone));
    }
    return form;
  }
}
