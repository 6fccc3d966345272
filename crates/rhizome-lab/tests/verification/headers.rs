//! Who may sign a height.

use rhizome_mesh::{Height, PublishError, Roster, Schedule};

use crate::spy::Spy;
use crate::world::{ROSTER, draft};
use crate::{Block, FIRST, SECOND, Scene, VICTIM};

#[test]
fn a_block_signed_in_another_producers_turn_is_refused_and_leaves_the_height_free() {
    let mut scene = Scene::new();
    let members = ROSTER.ids().map(|id| ROSTER.member(id).clone()).collect();
    let turns = Roster::new("fuzz", ROSTER.mtu(), 1 << 20, Schedule::Turns { length: 1 }, members);
    scene.world.roster = turns.unwrap().into();
    scene.world.restart(VICTIM, false);
    assert!(scene.world.run_until(5000, |it| it.nodes[VICTIM].mesh.status().neighbours == 3));

    // Height 4 is the turn of the fourth member, which is the second hostile one.
    let now = scene.world.now;
    let own = scene.mesh().publish(now, Height(4), draft::<Spy>(VICTIM, 4, 1000).1);
    assert_eq!(own, Err(PublishError::NotProducer));
    for (signer, is_taken) in [(FIRST, false), (SECOND, true)] {
        let block = Block::by(signer, 4, 1);
        scene.announce(FIRST, &block);
        scene.send_good(FIRST, &block.part(0), 40);
        assert_eq!(scene.delivers(4), is_taken);
        assert_eq!(scene.mesh().header(Height(4)), is_taken.then_some(&block.header));
    }
}
